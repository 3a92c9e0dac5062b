package modelfile

// The files beside a model's weights say what those mean.

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

const tokenizerFile = "tokenizer.json"

var (
	hubName = regexp.MustCompile(`^\w[\w-]*/[\w.-]+$`)
	// A relative path looks like such a name.
	folderName = regexp.MustCompile(`(?i)^[^/]*(model|checkpoint|weight|pretrained|cache|data|output|local|base)`)
)

// savedNames are those under which libraries look for the weights that go with a folder's settings.
var savedNames = []string{"model" + model.FileSuffix, "adapter_model" + model.FileSuffix}

// addSettings reads them for a folder, and for a file that a library would load as its folder's.
func (t *Model) addSettings(path string) error {
	dir := t.folder
	if !t.IsFolder() {
		if dir = filepath.Dir(path); !slices.Contains(savedNames, t.mainName) {
			return nil
		}
	}
	names := []string{"config.json", "adapter_config.json"}
	for _, module := range t.modules {
		names = append(names, filepath.ToSlash(module)+"/config.json")
	}
	t.Settings = map[string]map[string]any{}
	for _, name := range names {
		var settings map[string]any
		if err := readConfig(filepath.Join(dir, name), &settings); err != nil {
			return err
		} else if settings != nil {
			t.Settings[name] = settings
		}
	}
	// A path differs from bank to bank, but a name on a hub says which frozen model the adapter lies on.
	adapter := t.Settings["adapter_config.json"]
	name, _ := adapter["base_model_name_or_path"].(string)
	if hubName.MatchString(name) && !folderName.MatchString(name) && !durable.MayExist(name) {
		adapter[model.BaseModelKey] = strings.ToLower(filepath.Base(name)) // A mirror has another owner.
	}
	if glimpse := glimpseOf(name); glimpse != "" {
		adapter[model.BaseWeightsKey] = glimpse
	}
	tokens, err := vocabularyIn(dir)
	if len(tokens) > 0 {
		t.Settings[tokenizerFile] = map[string]any{"vocabulary": tokens}
	}
	return err
}

// glimpseOf returns "" unless a path names a model that this machine can read.
func glimpseOf(path string) string {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return ""
	}
	frozen, err := OpenLike(path)
	if err != nil {
		return ""
	}
	defer frozen.Close()
	// PEFT may have saved the adapter into the frozen model's folder, and it changes in every round.
	if strings.HasPrefix(frozen.mainName, "adapter_model") {
		return ""
	}
	glimpse, _ := frozen.Glimpse()
	return glimpse
}

// Python writes these numbers, which JSON lacks.
var notFinite = regexp.MustCompile(`([:\[,]\s*)(-?Infinity|NaN)\b`)

// readConfig passes over a file that is missing or is no JSON, since no library has loaded the model with that.
func readConfig(path string, config any) error {
	text, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if !json.Valid(text) {
		text = notFinite.ReplaceAll(text, []byte("${1}null"))
	}
	_ = json.Unmarshal(text, config)
	return nil
}

// vocabularyIn returns the tokens by their numbers, each of which names a row of the embedding.
func vocabularyIn(dir string) ([]string, error) {
	var file struct {
		Model struct{ Vocab any }
		Added []struct {
			ID      int
			Content string
		} `json:"added_tokens"`
	}
	if err := readConfig(filepath.Join(dir, tokenizerFile), &file); err != nil {
		return nil, err
	}
	var tokens []string
	add := func(number, token any) { tokens = append(tokens, fmt.Sprint(number, " ", token)) }
	switch vocabulary := file.Model.Vocab.(type) {
	case map[string]any:
		for token, number := range vocabulary {
			if n, isNumber := number.(float64); isNumber {
				add(int(n), token)
			}
		}
	case []any: // A unigram model lists each token with its score.
		for number, entry := range vocabulary {
			if pair, _ := entry.([]any); len(pair) > 0 {
				add(number, pair[0])
			}
		}
	}
	for _, token := range file.Added {
		add(token.ID, token.Content)
	}
	slices.Sort(tokens)
	return slices.Compact(tokens), nil
}
