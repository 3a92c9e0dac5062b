package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/bank/scratch"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/modelfile"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

// updateFile is a safetensors file, or a folder of them, that fits a round's layout. Only headers have been read.
type updateFile struct {
	path   string
	header *model.Header
	// It is either stored, and read by ranges, or a pipe, which can be read only once.
	stored *model.Template
	pipe   io.Reader
	onDisk *modelfile.Model // nil unless it is stored in files
	layout model.Layout
	// unknown are its buffers that the layout does not name.
	unknown   []string
	statement []byte
	opened    []io.Closer
}

// openUpdate takes the path "-" for standard input.
func openUpdate(ctx context.Context, path string, bank *client.Bank, round uint64) (*updateFile, error) {
	f := &updateFile{path: path}
	err := f.refuse(f.readHeader(ctx))
	if err == nil {
		err = f.fit(ctx, bank, round)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// Close takes nil too.
func (f *updateFile) Close() {
	if f == nil {
		return
	}
	for _, c := range f.opened {
		c.Close()
	}
}

func isStored(path string) bool {
	info, err := os.Stat(path)
	return err == nil && (info.Mode().IsRegular() || info.IsDir())
}

func fitsIfReadAgain(path string, layout model.Layout) bool {
	fits := func(t *modelfile.Model) error { _, err := t.Fit(layout); return err }
	return isStored(path) && withTemplateFile(path, fits) == nil
}

func (f *updateFile) readHeader(ctx context.Context) (err error) {
	switch caller := callerAt(ctx, f.path); {
	case f.path == "-":
		return f.readPipe(os.Stdin)
	case caller != nil:
		f.stored, err = model.OpenTemplate(newServedFile(caller))
	case isStored(f.path):
		stored, err := modelfile.Open(f.path)
		if err != nil {
			return err
		}
		f.stored, f.onDisk, f.opened = &stored.Template, stored, append(f.opened, stored)
	default:
		pipe, err := os.Open(f.path)
		if err != nil {
			return err
		}
		return f.readPipe(pipe)
	}
	if err == nil {
		f.header = &f.stored.Header
	}
	return err
}

func (f *updateFile) readPipe(pipe *os.File) (err error) {
	f.pipe, f.opened = bufio.NewReader(pipe), append(f.opened, pipe)
	f.header, err = model.ReadHeader(f.pipe)
	return err
}

func (f *updateFile) fit(ctx context.Context, bank *client.Bank, round uint64) error {
	stated, err := f.header.Statement()
	if err != nil {
		return f.refuse(err)
	}
	f.statement, _ = json.Marshal(stated)         // It was read from JSON.
	delete(f.header.Metadata, model.StatementKey) // No fetch needs it.
	compare := func(l model.Layout) (err error) {
		if f.unknown, err = f.header.Fit(l); err != nil {
			return err
		}
		areDifferences, _ := bank.DifferencesIn(round)
		return model.Context(bank.MeaningIn(round).Context).Check(stated.Context(l), !areDifferences && !bank.Summed())
	}
	err = compare(layoutOf(bank, round))
	if err == nil && f.stored != nil {
		err = f.stored.CheckConstants(layoutOf(bank, round))
	}
	// A pipe's constants cannot be read beforehand.
	isConstant := func(t model.Tensor) bool { return t.Constant != "" }
	if err != nil || f.pipe != nil && slices.ContainsFunc(layoutOf(bank, round), isConstant) {
		// The model may have a new shape, so the file cannot be called bad unless the cluster says that it has none.
		if _, err := bank.Refresh(ctx); err != nil {
			return err
		}
	}
	f.layout = layoutOf(bank, round)
	return f.refuse(compare(f.layout))
}

func isDisks(err error) bool {
	_, is := errors.AsType[*fs.PathError](err)
	return is
}

// refuse turns a fault of the file into a refusal, and keeps nil and the disk's errors.
func (f *updateFile) refuse(err error) error {
	if err == nil || isDisks(err) {
		return err
	}
	return refusal.New(refusal.BadUpdate, "%s: %v", f.path, err)
}

// hasLocalPart reports whether a fetch needs to know more of the file than its flat vector.
func (f *updateFile) hasLocalPart() bool {
	return len(f.header.Metadata)+len(f.unknown)+len(f.layout.Local()) > 0
}

// fileValues is the flat vector of an updateFile. It implements [client.Typed].
type fileValues struct {
	client.Source
	file   *updateFile
	dtypes map[string]string
}

func (v *fileValues) ReadValues(dst []float32, first int) error {
	return v.file.refuse(v.Source.ReadValues(dst, first))
}

func (v *fileValues) Dtype(tensor string) string { return v.dtypes[tensor] }

// floats returns the flat vector, which lasts until Close, and writes the rest of the file to local.
func (f *updateFile) floats(bank *client.Bank, local io.Writer) (*fileValues, error) {
	if f.stored != nil {
		values, err := storedValues[float32](f, local)
		return &fileValues{values, f, f.header.Dtypes()}, err
	}
	limitGarbage(bank)
	copied, err := scratch.New(bank.StateDir(), f.layout.Parameters())
	if err != nil {
		return nil, err
	}
	f.opened = append(f.opened, copied)
	return &fileValues{copied, f, f.header.Dtypes()}, f.refuse(model.Read(f.header, f.pipe, f.layout, copied, local))
}

// integers is floats for a summed model.
func (f *updateFile) integers(local io.Writer) ([]int64, error) {
	values := make(model.Slice[int64], f.layout.Parameters())
	if f.stored == nil {
		return values, f.refuse(model.Read(f.header, f.pipe, f.layout, values, local))
	}
	stored, err := storedValues[int64](f, local)
	if err != nil {
		return nil, err
	}
	return values, f.refuse(stored.ReadValues(values, 0))
}

func storedValues[T model.Value](f *updateFile, local io.Writer) (model.Source[T], error) {
	values, err := model.ValuesOf[T](f.stored, f.layout)
	if err == nil {
		err = f.stored.WriteRest(local, f.layout)
	}
	if f.onDisk != nil {
		return unchanged[T]{values, f}, f.refuse(err)
	}
	return values, f.refuse(err)
}

// unchanged ends each reading with a check that no file has been replaced.
type unchanged[T model.Value] struct {
	model.Source[T]
	file *updateFile
}

func (u unchanged[T]) ReadValues(dst []T, first int) error {
	if err := u.Source.ReadValues(dst, first); err != nil || first+len(dst) < u.file.layout.Parameters() {
		return err
	}
	return u.file.onDisk.CheckUnchanged()
}
