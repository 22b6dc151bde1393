//go:build !amd64 || purego

package erasure

func multiplyAccelerated([]coefficientRow, *Inputs, [][]byte) int { return 0 }
