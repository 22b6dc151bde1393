//go:build !unix

package piecerpc

func getDescriptorLimit() int { return fallbackDescriptorLimit }
