package dealer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/modelfile"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

// SurveyFile finds the layout and the largest value of a model in a safetensors file, a folder of them, or a pipe.
func SurveyFile(path string, choice model.Choice) (*model.Survey, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	read := surveyPipe
	if info.IsDir() || info.Mode().IsRegular() {
		read = surveyStored
	}
	survey, err := read(path, choice)
	return survey, inModelFile(path, err)
}

// CheckStated refuses to found a model that keeps some tensor at the bank by a guess.
func CheckStated(path string, survey *model.Survey) error {
	return inModelFile(path, survey.CheckStated())
}

func inModelFile(path string, err error) error {
	if ambiguous, is := errors.AsType[*model.AmbiguousError](err); is {
		return refusal.New(refusal.BadRequest, "%s: %v%s", path, err, offerDraft(path, ambiguous.Draft()))
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// offerDraft writes a statement beside a model, or else among the temporary files, and says so. It replaces no file.
func offerDraft(path string, draft []byte) string {
	const suffix = ".statement.json"
	path, _ = filepath.Abs(path)
	var file *os.File
	info, err := os.Stat(path)
	isPassing := strings.HasPrefix(path, filepath.Join(os.TempDir(), "sealedsum-")) // Python deletes that folder.
	if err == nil && (info.IsDir() || info.Mode().IsRegular()) && !isPassing {
		file, err = os.OpenFile(path+suffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	}
	if file == nil {
		file, err = os.CreateTemp("", "model-*"+suffix)
	}
	if err == nil {
		_, err = file.Write(draft)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return fmt.Sprintf(". No draft of a statement could be written: %v", err)
	}
	return fmt.Sprintf(". Or write the roles into the draft %s, and give that with --statement "+
		"(statement in a cluster file or in Python)", file.Name())
}

// ReadStatement reads a file that states what a model's tensors mean.
func ReadStatement(path string) (model.Statement, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return model.Statement{}, err
	}
	return model.ParseStatement(text)
}

func surveyStored(path string, choice model.Choice) (*model.Survey, error) {
	stored, err := modelfile.Open(path)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	return stored.Survey(choice)
}

func surveyPipe(path string, choice model.Choice) (*model.Survey, error) {
	pipe, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer pipe.Close()
	return model.NewSurvey(pipe, choice)
}

// CheckStated is the function of that name for a cluster file's model. Only a first deal needs it.
func (f Federation) CheckStated() error {
	if f.Survey == nil {
		return nil
	}
	return CheckStated(f.modelFile, f.Survey)
}

// CheckTolerance refuses to found a federation on a coarse tolerance that nobody has written down.
func (f Federation) CheckTolerance() error {
	note := plan.ToleranceNote(f.Bound)
	if note == "" || f.Tolerance != 0 || f.Model.Summed() || f.Differences {
		return nil
	}
	return fmt.Errorf("%s: if the banks accept that, write 'tolerance = %g' under [federation]; "+
		"'sealedsum plan' shows whether a finer one is possible, and at what cost", note, plan.DefaultTolerance(f.Bound))
}

// ModelNotes returns what the dealer should know of the model's file.
func (f Federation) ModelNotes() []string {
	if f.Survey == nil {
		return nil
	}
	notes := []string{f.Survey.LocalNote("federation.share or federation.local")}
	if !f.Differences {
		notes = append(notes, f.Survey.BoundWarning(f.Bound))
	}
	return slices.DeleteFunc(notes, func(note string) bool { return note == "" })
}
