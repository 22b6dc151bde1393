package ids

// ClusterID identifies a cluster by its certificate authority, so a restore keeps it and a
// join token states it. pki.GetClusterID computes it.
type ClusterID string
