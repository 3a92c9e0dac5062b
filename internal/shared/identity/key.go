package identity

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
)

// A private key is a crypto.Signer: an *ecdsa.PrivateKey, or a *deviceKey.

func newKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func encodeKey(key crypto.Signer) ([]byte, error) {
	if held, ok := key.(*deviceKey); ok {
		return held.encode()
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return encodePEM(keyBlock, der), nil
}

// parseKey reads the first key in a file.
func parseKey(text []byte) (crypto.Signer, error) {
	if keys := parseKeys(text); keys != nil {
		return keys[0], nil
	}
	return nil, errors.New("there is no ECDSA P-256 key in it")
}

// parseKeys passes over all that is damaged, or is no key.
func parseKeys(text []byte) (keys []crypto.Signer) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		var key any
		var err error
		switch block.Type {
		case deviceBlock:
			key, err = parseDeviceKey(block)
		case "EC PRIVATE KEY": // as OpenSSL may write it
			key, err = x509.ParseECPrivateKey(block.Bytes)
		default:
			key, err = x509.ParsePKCS8PrivateKey(block.Bytes)
		}
		if signer, ok := key.(crypto.Signer); ok && err == nil {
			if _, err := publicKey(signer.Public()); err == nil {
				keys = append(keys, signer)
			}
		}
	}
	return keys
}

// keyOf finds a certificate's key in a file of one or more keys, or returns nil.
func keyOf(cert *x509.Certificate, text []byte) crypto.Signer {
	for _, key := range parseKeys(text) {
		if isSameKey(key, cert.PublicKey) {
			return key
		}
	}
	return nil
}

func isSameKey(key crypto.Signer, public crypto.PublicKey) bool {
	return key.Public().(*ecdsa.PublicKey).Equal(public)
}

// tryKey fails if a key is in a device that does not sign.
func tryKey(key crypto.Signer) error {
	if held, ok := key.(*deviceKey); ok {
		return held.try()
	}
	return nil
}

var errNotP256 = errors.New("the key is not ECDSA P-256")

func publicKey(key any) (*ecdsa.PublicKey, error) {
	public, ok := key.(*ecdsa.PublicKey)
	if !ok || public.Curve != elliptic.P256() {
		return nil, errNotP256
	}
	return public, nil
}
