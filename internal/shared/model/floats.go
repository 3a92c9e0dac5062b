package model

// This file converts between float32 and the floating-point types of a safetensors file.

import (
	"encoding/binary"
	"math"
	"slices"
)

func isAveraged(dtype string) bool {
	return slices.Contains([]string{"F16", "BF16", "F32", "F64"}, dtype)
}

func fromBytes(dst []float32, raw []byte, dtype string) {
	le, done := binary.LittleEndian, widenVectors(dst, raw, dtype)
	dst, raw = dst[done:], raw[2*done:]
	switch dtype {
	case "F16":
		for i := range dst {
			dst[i] = fromHalf(le.Uint16(raw[2*i:]))
		}
	case "BF16":
		for i := range dst {
			dst[i] = math.Float32frombits(uint32(le.Uint16(raw[2*i:])) << 16)
		}
	case "F32":
		for i := range dst {
			dst[i] = math.Float32frombits(le.Uint32(raw[4*i:]))
		}
	case "F64":
		for i := range dst {
			dst[i] = float32(math.Float64frombits(le.Uint64(raw[8*i:])))
		}
	}
}

// fromHalf widens an IEEE 754 binary16 number.
func fromHalf(h uint16) float32 {
	sign, exponent, fraction := uint32(h>>15)<<31, uint32(h>>10&0x1f), uint32(h&0x3ff)
	switch exponent {
	case 0: // zero or subnormal
		return math.Float32frombits(sign | math.Float32bits(float32(fraction)*0x1p-24))
	case 0x1f: // infinity or NaN
		return math.Float32frombits(sign | 0xff<<23 | fraction<<13)
	}
	return math.Float32frombits(sign | (exponent+127-15)<<23 | fraction<<13)
}

// appendBytes is the reverse of fromBytes. It rounds to the nearest, and a tie to the even.
func appendBytes(raw []byte, values []float32, dtype string) []byte {
	le := binary.LittleEndian
	raw = slices.Grow(raw, len(values)*dtypeBytes[dtype])
	done := narrowVectors(raw[len(raw):cap(raw)], values, dtype)
	raw, values = raw[:len(raw)+2*done], values[done:]
	switch dtype {
	case "F16":
		for _, v := range values {
			raw = le.AppendUint16(raw, toHalf(v))
		}
	case "BF16":
		for _, v := range values {
			raw = le.AppendUint16(raw, toBrain(v))
		}
	case "F32":
		for _, v := range values {
			raw = le.AppendUint32(raw, math.Float32bits(v))
		}
	case "F64":
		for _, v := range values {
			raw = le.AppendUint64(raw, math.Float64bits(float64(v)))
		}
	}
	return raw
}

// RoundTo gives values what a file of some type would keep of them.
func RoundTo(values []float32, dtype string) {
	if dtype != "F16" && dtype != "BF16" {
		return
	}
	var room [2048]byte
	for part := range slices.Chunk(values, len(room)/2) {
		fromBytes(part, appendBytes(room[:0], part, dtype), dtype)
	}
}

// toBrain rounds to a bfloat16.
func toBrain(v float32) uint16 {
	bits := math.Float32bits(v)
	return uint16((bits + 0x7fff + bits>>16&1) >> 16)
}

// toHalf rounds to an IEEE 754 binary16 number.
func toHalf(v float32) uint16 {
	const infinity = 0x1f << 10
	bits := math.Float32bits(v)
	if bits>>23&0xff == 0xff {
		return uint16(bits>>31<<15 | infinity | min(bits<<9, 1)<<9) // The last bit makes it NaN.
	}
	exponent := max(int(bits>>23&0xff)-127, -14) // Below that, numbers are subnormal.
	// The leading 1 of the fraction adds 1 to the exponent, and so does a fraction that rounds up to 2.
	fraction := int(math.RoundToEven(math.Ldexp(math.Abs(float64(v)), 10-exponent)))
	return uint16(bits>>31<<15) | uint16(min((exponent+14)<<10+fraction, infinity))
}
