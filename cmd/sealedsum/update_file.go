package main

import (
	"bufio"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// updateFile is a safetensors file that fits a round's layout. Only its header has been read.
type updateFile struct {
	io.Closer
	path   string
	header *model.Header
	body   io.Reader
	layout model.Layout
	// unknown are its buffers that the layout does not name.
	unknown []string
}

// openUpdate takes the path "-" for standard input.
func openUpdate(ctx context.Context, path string, bank *client.Bank, round uint64) (_ *updateFile, err error) {
	file := os.Stdin
	if path != "-" {
		file, err = os.Open(path)
		if err != nil {
			return nil, err
		}
	}
	f := &updateFile{Closer: file, path: path, body: bufio.NewReader(file)}
	if err := f.readHeader(ctx, bank, round); err != nil {
		file.Close()
		return nil, err
	}
	return f, nil
}

// fitsIfReadAgain is false for a pipe, which can be read only once.
func fitsIfReadAgain(path string, layout model.Layout) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	return withTemplateFile(path, func(t *model.Template) error { _, err := t.Fit(layout); return err }) == nil
}

func (f *updateFile) readHeader(ctx context.Context, bank *client.Bank, round uint64) (err error) {
	f.header, err = model.ReadHeader(f.body)
	if err != nil {
		return f.refuse(err)
	}
	if _, err := f.header.Fit(layoutOf(bank, round)); err != nil {
		// The model may have a new shape, so the file cannot be called bad unless the cluster says that it has none.
		if _, err := bank.Refresh(ctx); err != nil {
			return err
		}
	}
	f.layout = layoutOf(bank, round)
	f.unknown, err = f.header.Fit(f.layout)
	return f.refuse(err)
}

// refuse turns a fault of the file into a refusal, and keeps nil.
func (f *updateFile) refuse(err error) error {
	if err == nil {
		return nil
	}
	return refusal.New(refusal.BadUpdate, "%s: %v", f.path, err)
}

// hasLocalPart reports whether a fetch needs to know more of the file than its flat vector.
func (f *updateFile) hasLocalPart() bool {
	return len(f.header.Metadata)+len(f.unknown)+len(f.layout.Local()) > 0
}

// readValues returns the flat vector, and writes the rest of the file to local.
func readValues[T model.Value](f *updateFile, local io.Writer) ([]T, error) {
	values, err := model.Read[T](f.header, f.body, f.layout, local)
	if _, isDisks := errors.AsType[*fs.PathError](err); isDisks {
		return nil, err
	}
	return values, f.refuse(err)
}
