// Package replication hosts the Raft groups of one coordinator process.
package replication
