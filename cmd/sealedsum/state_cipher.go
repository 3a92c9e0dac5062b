package main

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// newStateCipherCommand is for the Python package, which has no cipher of its own, and never sees the key.
func newStateCipherCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "state-cipher --kit KIT --purpose TEXT --out PIPE [--decrypt]", Args: cobra.NoArgs, Hidden: true,
		Short: "Encrypt standard input so that only this kit can decrypt it",
	}
	dir := cmd.Flags().String("kit", "", "your kit")
	purpose := cmd.Flags().String("purpose", "", "what the data is; it decrypts only for the same purpose")
	out := cmd.Flags().String("out", "", "the `pipe` that gets the result, after its length in 8 bytes")
	decrypts := cmd.Flags().Bool("decrypt", false, "decrypt instead")
	require(cmd, "kit", "purpose", "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		aead, err := stateCipher(*dir)
		if err != nil {
			return err
		}
		data, err := io.ReadAll(cmd.InOrStdin())
		if err != nil {
			return err
		}
		if *decrypts {
			data, err = aead.Open(data[:0], nil, data, []byte(*purpose))
		} else {
			data = aead.Seal(data[:0], nil, data, []byte(*purpose))
		}
		if err != nil {
			return refusal.New(refusal.VerificationFailed, "the %s is damaged, or is another private key's", *purpose)
		}
		pipe, err := os.OpenFile(*out, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		err = binary.Write(pipe, binary.BigEndian, uint64(len(data)))
		if err == nil {
			_, err = pipe.Write(data)
		}
		if err = errors.Join(err, pipe.Close()); err != nil {
			return err
		}
		return printResult(cmd, struct{}{}, func(io.Writer) {})
	}
	return cmd
}

// stateCipher is AES-256-GCM with random nonces. Its key is derived from the bank's own private key,
// so it is as safe as the kit, and no other bank has it.
func stateCipher(dir string) (cipher.AEAD, error) {
	secret, err := identity.ReadSecret(dir, filepath.Join(dir, identity.KeyFile))
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, secret, nil, "sealedsum state key 2", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
