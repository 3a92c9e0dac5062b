package main

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

const (
	// formerStateKeysFile has the state keys of the private keys that a bank has asked to replace, one after another.
	formerStateKeysFile = "former-state-key.pem"
	stateKeyBytes       = 32
)

// newStateCipherCommand is for the Python package, which has no cipher of its own, and never sees the key.
// The result goes to the caller's socket, after its length in 8 bytes.
func newStateCipherCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "state-cipher --kit KIT --purpose TEXT [--decrypt]", Args: cobra.NoArgs, Hidden: true,
		Short: "Encrypt standard input so that only this kit can decrypt it",
	}
	dir := cmd.Flags().String("kit", "", "your kit")
	purpose := cmd.Flags().String("purpose", "", "what the data is; it decrypts only for the same purpose")
	decrypts := cmd.Flags().Bool("decrypt", false, "decrypt instead")
	require(cmd, "kit", "purpose")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		data, err := io.ReadAll(cmd.InOrStdin())
		if err != nil {
			return err
		}
		if *decrypts {
			data, err = decryptState(*dir, *purpose, data)
		} else {
			data, err = encryptState(*dir, *purpose, data)
		}
		if err != nil {
			return err
		}
		caller := callerAt(cmd.Context(), servedPath)
		if caller == nil {
			return errors.New("only the Python package can use this command")
		}
		if err := binary.Write(caller, binary.BigEndian, uint64(len(data))); err != nil {
			return err
		}
		if _, err := caller.Write(data); err != nil {
			return err
		}
		return printResult(cmd, struct{}{}, func(io.Writer) {})
	}
	return cmd
}

func encryptState(dir, purpose string, data []byte) ([]byte, error) {
	key, err := stateKey(dir)
	if err != nil {
		return nil, err
	}
	aead, err := stateCipher(key)
	if err != nil {
		return nil, err
	}
	return aead.Seal(data[:0], nil, data, []byte(purpose)), nil
}

func decryptState(dir, purpose string, data []byte) ([]byte, error) {
	current, former, err := stateKeys(dir)
	if err != nil {
		return nil, err
	}
	for key := range slices.Chunk(append(current, former...), stateKeyBytes) {
		aead, err := stateCipher(key)
		if err != nil {
			return nil, err
		}
		// An attempt that fails wipes its output, so that must not be the input.
		plain, err := aead.Open(nil, nil, data, []byte(purpose))
		if err == nil {
			return plain, nil
		}
	}
	return nil, refusal.New(refusal.VerificationFailed, "the %s is damaged, or is another kit's", purpose)
}

// keepStateKey lets a bank read what it has encrypted even after its private key has been replaced.
// Nothing is encrypted under the old key after that, since it may have leaked.
func keepStateKey(dir string) error {
	current, former, err := stateKeys(dir)
	if err != nil || bytes.HasPrefix(former, current) {
		return err
	}
	return identity.WriteSecret(dir, filepath.Join(dir, formerStateKeysFile), append(current, former...))
}

func stateKeys(dir string) (current, former []byte, err error) {
	current, err = stateKey(dir)
	if err != nil {
		return nil, nil, err
	}
	former, err = identity.ReadSecret(dir, filepath.Join(dir, formerStateKeysFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return current, former, err
}

// stateKey is derived from the bank's own private key, so it is as safe as the kit, and no other bank has it.
func stateKey(dir string) ([]byte, error) {
	secret, err := identity.ReadSecret(dir, filepath.Join(dir, identity.KeyFile))
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, identity.SecretOfKey(secret), nil, "sealedsum state key 2", stateKeyBytes)
}

// stateCipher is AES-256-GCM with random nonces.
func stateCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
