package model

// A digest of a few values can be searched, and the nodes have every layout. So wherever a layout goes to them, its
// digests and samples are encrypted with a secret that only the banks, the operators and the authority have.

import (
	"bytes"
	"compress/flate"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"slices"
)

// sealedKey is the only entry in the context of a sealed layout. Its constants look like any local tensor.
const sealedKey = "sealed"

// mostSealedBytes bounds what one operator's layout can make a bank unpack.
const mostSealedBytes = 16 << 20

// ErrSealed means that a kit cannot read a layout's digests.
var ErrSealed = errors.New("the model's constants and context are encrypted with a layout_secret that this kit's " +
	"federation.json does not have: get that field from the authority")

type digests struct {
	Constants map[string]string  `json:"constants,omitempty"`
	Starts    map[string]*Sample `json:"starts,omitempty"`
	Context   Context            `json:"context,omitempty"`
}

// IsSealed reports whether the layout's digests are encrypted.
func (l Layout) IsSealed() bool { return l.Context()[sealedKey] != "" }

// Sealed returns the layout as the nodes may see it. Without a secret or any digest, that is the layout itself.
func (l Layout) Sealed(secret []byte) Layout {
	d, sealed := digests{map[string]string{}, map[string]*Sample{}, l.Context()}, slices.Clone(l)
	for i, t := range l {
		if t.Constant != "" {
			d.Constants[t.Name], sealed[i].Constant = t.Constant, ""
		}
		if t.Start != nil {
			d.Starts[t.Name], sealed[i].Start = t.Start, nil
		}
	}
	if len(secret) == 0 || len(d.Constants)+len(d.Starts)+len(d.Context) == 0 || l.IsSealed() {
		return l
	}
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression) // That level exists, and a buffer takes every write.
	_ = errors.Join(json.NewEncoder(w).Encode(d), w.Close())
	packed.Write(make([]byte, 1024-packed.Len()%1024)) // The exact length would say something of the digests.
	// The nonce follows from the text, so that two operators who propose one layout sign the same order.
	mac := hmac.New(sha256.New, keyFrom(secret, "nonce"))
	mac.Write(packed.Bytes())
	nonce := mac.Sum(nil)[:nonceBytes]
	encrypted := cipherOf(secret).Seal(slices.Clone(nonce), nonce, packed.Bytes(), nil)
	sealed[0].Context = Context{sealedKey: base64.StdEncoding.EncodeToString(encrypted)}
	return sealed
}

// Opened undoes Sealed. If the secret does not fit, it returns the layout as it is.
func (l Layout) Opened(secret []byte) Layout {
	if !l.IsSealed() {
		return l
	}
	var d digests
	packed, err := base64.StdEncoding.DecodeString(l.Context()[sealedKey])
	if err != nil || len(packed) < nonceBytes {
		return l
	}
	packed, err = cipherOf(secret).Open(nil, packed[:nonceBytes], packed[nonceBytes:], nil)
	if err == nil {
		err = json.NewDecoder(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), mostSealedBytes)).Decode(&d)
	}
	if err != nil {
		return l
	}
	opened := slices.Clone(l)
	opened[0].Context = d.Context
	for i, t := range opened {
		if t.Local {
			opened[i].Constant = d.Constants[t.Name]
		} else {
			opened[i].Start = d.Starts[t.Name]
		}
	}
	return opened
}

const nonceBytes = 12

func keyFrom(secret []byte, purpose string) []byte {
	key, _ := hkdf.Key(sha256.New, secret, nil, "sealedsum "+purpose, 32) // It cannot fail for 32 bytes.
	return key
}

func cipherOf(secret []byte) cipher.AEAD {
	block, _ := aes.NewCipher(keyFrom(secret, "layout")) // Nor can these.
	aead, _ := cipher.NewGCM(block)
	return aead
}
