package ids

// SecretsGeneration numbers a master key and a certificate authority. Those of a new cluster have 0, and each
// rotation adds 1.
type SecretsGeneration uint8

// MaxSecretsGeneration keeps a certificate with one endorsement for each generation below 16 KiB.
const MaxSecretsGeneration SecretsGeneration = 31
