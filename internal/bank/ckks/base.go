package ckks

// BaseSecret returns the secret with which the banks tag and seal their common weights.
func (k *Key) BaseSecret() [secretBytes]byte { return [secretBytes]byte(k.expand([]byte(baseLabel))) }

const baseLabel = "sealedsum base"
