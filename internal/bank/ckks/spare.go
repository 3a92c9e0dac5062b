package ckks

// Whole weights leave some slots of their last ciphertext spare. Each can be a flag, which any one bank can raise.

import "math"

// flagLevel is what one bank's flag adds to the average at least, in error bounds.
const flagLevel = 3

// spareOf returns the slots of a ciphertext that could have values, and have none.
func (k *Key) spareOf(slots []float64, values int) []float64 {
	return slots[values:k.plan.ValuesPerCiphertext]
}

// RaiseFlags must come before the last ciphertext is encrypted. A flag for which there is no slot stays down.
func (e *Encryptor) RaiseFlags(flags []int) { e.flags = flags }

func (e *Encryptor) putFlags(spare []float64) {
	k := e.round.key
	value := min(flagLevel*k.plan.ErrorBound*float64(k.params.MaxWeight())/float64(e.weight), k.plan.Bound)
	if k.plan.IsScreened() { // Flags must not take an update past the limit.
		value = min(value, k.plan.NormLimit/100/math.Sqrt(float64(len(e.flags))))
	}
	for _, flag := range e.flags {
		if flag < len(spare) {
			spare[flag] = value
		}
	}
}

// RaisedFlags returns those that any bank has raised, once the last ciphertext has been decrypted.
func (d *Decryptor) RaisedFlags() []int {
	if flags := d.flags.Load(); flags != nil {
		return *flags
	}
	return nil
}

func (d *Decryptor) readFlags(spare []float64) {
	if len(spare) == 0 {
		return
	}
	var flags []int
	for flag, v := range spare {
		if v > flagLevel/2.0*d.round.key.plan.ErrorBound {
			flags = append(flags, flag)
		}
	}
	d.flags.Store(&flags)
}
