// Package feature numbers the sets of replicated commands and their effects. A group
// moves to a version once every coordinator supports it, and never moves back.
package feature

const (
	// Version1 is the version of release v0.1.0.
	Version1 uint32 = 1
	// Version2 is the version of release v0.2.0.
	Version2 uint32 = 2
	// Version3 is the version of release v0.3.0.
	Version3 uint32 = 3
	// Version4 is the version of release v0.4.0.
	Version4 uint32 = 4
	// Version5 is not released. CHANGELOG.md has the commit of each release.
	Version5 uint32 = 5
	// Minimum is the lowest version of a program that may take part in a cluster, unless it is a storage node.
	// A leader raises its group to it before it serves a request, so only stored data has a lower version.
	Minimum = Version3
	// Latest is the highest version that this program can apply.
	Latest = Version5
)
