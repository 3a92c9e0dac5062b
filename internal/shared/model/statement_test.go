package model

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

func stating(text string) Statement { return must.Get(ParseStatement([]byte(text))) }

// drawn returns a matrix of normal values.
func drawn(name string, seed uint64, rows int, deviation float64) tensor {
	random, t := rand.New(rand.NewPCG(seed, uint64(name[0]))), tensor{name, "F32", []int{rows, 32}, nil}
	for range rows * 32 {
		t.values = append(t.values, float32(deviation*random.NormFloat64()))
	}
	return t
}

func rolesIn(l Layout) string {
	var roles []string
	for _, t := range l {
		roles = append(roles, strings.TrimSuffix(fmt.Sprint(t.Name, "=", t.Role(), ">", t.TiedTo), ">"))
	}
	return strings.Join(roles, " ")
}

func TestAStatementOverrulesEveryGuessAndOutlastsAReshape(t *testing.T) {
	tensors := []tensor{
		vector("a", 0, 0), vector("b", 0, 0), vector("copy", 1, 2, 3), vector("edges", 0.3, 0.1, 0.7), vector("mask", 0, 1),
		vector("original", 1, 2, 3), vector("running_var", 1), vector("spread", 1), vector("z", 1),
	}
	file := fileOf(map[string]string{StatementKey: `{"ties": {"a": "b"}, "roles": {"a": "trained", "b": "trained",
		"copy": "trained", "original": "trained", "edges": "constant", "mask": "trained", "running_var": "trained",
		"spread": "non_negative", "z": "local", "gone": "local"}}`}, tensors...)
	const want = "a=trained b=trained>a copy=trained edges=constant mask=trained original=trained " +
		"running_var=trained spread=non_negative z=local"
	l := must.Get(NewSurvey(bytes.NewReader(file), Choice{})).Layout
	for _, l := range []Layout{l, must.Get(surveyOf(Choice{Present: l}, tensors...)).Layout} {
		if got := rolesIn(l); got != want {
			t.Errorf("got %s", got)
		}
		parted := make(Slice[float32], l.Parameters())
		parted[0] = 1
		if misfit, _ := l.CheckTies(parted, 0); misfit == nil {
			t.Error("a stated tie may be parted")
		}
	}
	private := must.Get(surveyOf(Choice{Present: l, Statement: stating(`{"roles": {"z": "trained"}}`)}, tensors...))
	if z, _ := private.Layout.find("z"); !z.Local {
		t.Error("a statement has shared what was private")
	}
	if _, err := surveyOf(Choice{Statement: stating(`{"roles": {"typo": "local"}}`)}, tensors[0]); err == nil {
		t.Error("a misspelt name was passed over")
	}
	for _, text := range []string{`{"role": {}}`, `{"roles": {"a": "frozen"}}`, `{"start": "x"}`, `{} {}`} {
		if _, err := ParseStatement([]byte(text)); err == nil {
			t.Errorf("%s was taken", text)
		}
	}
}

func TestWhatABareFileProposes(t *testing.T) {
	l := must.Get(surveyOf(Choice{},
		vector("0", 0, 0), vector("1", 1.5, 0), vector("2", 1, -1), vector("h.0.w", 0.1, 0.3, 0.2),
		vector("h.1.w", 0.1, 0.3, 0.2), vector("raw_variance", 0), vector("signed_var", -1), vector("var", 0))).Layout
	const want = "0=trained 1=non_negative 2=trained h.0.w=trained h.1.w=trained " +
		"raw_variance=buffer signed_var=buffer var=non_negative"
	if got := rolesIn(l); got != want {
		t.Errorf("got %s", got)
	}
}

func TestAnAmbiguousFileStopsFoundingUntilItsDraftIsFilledIn(t *testing.T) {
	weight := vector("score.weight", 0.1)
	for _, tensors := range [][]tensor{
		{vector("edges", 0, 1, 2, 5)},
		{vector("quantiles", 0.1, 0.2, 0.4, 0.45, 0.9, 1.5, 2.2, 7.1)},
		{{"pe", "F32", []int{2, 4}, []float32{0, 1, 0, 1, 0.84, 0.54, 0.01, 0.99}}},
		{square("gate", 1, 0, 0, 1, 1, 0, 1, 1, 1)},
		{vector("n.running_mean", 0), vector("n.running_var", 1), vector("n.weight", 1), vector("n.num_batches_tracked", 0)},
	} {
		_, err := surveyOf(Choice{}, append(tensors, weight)...)
		ambiguous, is := errors.AsType[*AmbiguousError](err)
		if !is || ambiguous.Tensors[0] != tensors[0].name {
			t.Fatalf("%s: %v", tensors[0].name, err)
		}
		if _, err := ParseStatement(ambiguous.Draft()); err == nil {
			t.Error("a draft was taken as it is")
		}
		var draft Statement
		must.Do(json.Unmarshal(ambiguous.Draft(), &draft))
		for name := range draft.Roles {
			draft.Roles[name] = Constant
		}
		l := must.Get(surveyOf(Choice{Statement: draft}, append(tensors, weight)...)).Layout
		if first, _ := l.find(tensors[0].name); first.Role() != Constant {
			t.Errorf("%+v", first)
		}
	}
	if _, err := surveyOf(Choice{}, vector("w", 0, 1, 2, 5), vector("b", 0)); err != nil {
		t.Errorf("a plain dictionary: %v", err)
	}
}

func TestALayoutOfKitFormat4KeepsItsRolesAndItsText(t *testing.T) {
	const text = `[{"name":"bn.running_mean","shape":[]},{"name":"log_var","shape":[]},` +
		`{"name":"mask","shape":[],"local":true,"constant":"0"},{"name":"obsVar","shape":[]},` +
		`{"name":"raw_variance","shape":[]},{"name":"w","shape":[],"tied_to":"log_var"}]`
	var l Layout
	must.Do(json.Unmarshal([]byte(text), &l))
	const want = "bn.running_mean=buffer log_var=buffer mask=constant obsVar=non_negative " +
		"raw_variance=non_negative w=trained>log_var"
	if got, again := rolesIn(l), string(must.Get(json.Marshal(l))); got != want || again != text {
		t.Errorf("got %s, and %s", got, again)
	}
}

func TestAnotherContextIsRefusedByName(t *testing.T) {
	tensors := []tensor{vector("classifier.bias", 0, 0), vector("coef", 0, 0, 0), vector("w", 0)}
	founder := stating(`{"labels": {"coef": [["a", "b", "c"]], "classifier.bias": [[20230101, 1]], "w": [[0]]},
		"frozen": {"deep": "f32 f16 bf16"}, "settings": {
		"config.json": {"id2label": {"0": "fraud", "1": "sound"}, "transformers_version": "4", "text": {"heads": 2},
			"sliding_window": null, "head_dim": null, "clip_qkv": 8},
		"adapter_config.json": {"lora_alpha": 32, "alpha_pattern": {}, "lora_dropout": 0.1}}}`)
	l := must.Get(surveyOf(Choice{Statement: founder}, tensors...)).Layout
	reshaped := must.Get(surveyOf(Choice{Present: l}, tensors...)).Layout
	for own, want := range map[string]string{
		`{}`: "", `{"frozen": {"deep": "bf16", "other": "x"}}`: "", `{"labels": {"coef": [["a", "b", "c"]]}}`: "",
		`{"settings": {"adapter_config.json": {"lora_alpha": 32.0, "lora_dropout": 0, "new": 1}}}`:          "",
		`{"settings": {"config.json": {"transformers_version": "5", "id2label": {"0": "LABEL_0"}}}}`:        "",
		`{"settings": {"config.json": {"head_dim": 64, "sliding_window": 9, "use_sliding_window": false}}}`: "",

		`{"settings": {"config.json": {"sliding_window": 2}}}`:                                                "config.json: sliding_window",
		`{"settings": {"config.json": {"clip_qkv": null}}}`:                                                   "config.json: clip_qkv",
		`{"frozen": {"deep": "else f16 bf16"}}`:                                                               "frozen weights differ from the founder's",
		`{"labels": {"coef": [["b", "a", "c"]]}}`:                                                             "labels of coef",
		`{"labels": {"coef": [[0, 1, 2]]}}`:                                                                   "labels of coef",
		`{"labels": {"w": [["0"]], "classifier.bias": [["20230101", "1"]]}}`:                                  "",
		`{"settings": {"config.json": {"id2label": {"0": "fraud", "1": "sound"}, "label2id": {"sound": 0}}}}`: "id2label",
		`{"labels": {"w": [["a"]]}}`:                                                                          "w has labels",
		`{"settings": {"adapter_config.json": {"lora_alpha": 8}}}`:                                            "adapter_config.json: lora_alpha",
		`{"settings": {"adapter_config.json": {"alpha_pattern": {"q": 8}}}}`:                                  "alpha_pattern",
		`{"settings": {"config.json": {"text": {"heads": 4}}}}`:                                               "config.json: text.heads",
		`{"settings": {"config.json": {"id2label": {"0": "sound", "1": "fraud"}}}}`:                           "config.json: id2label",
		`{"settings": {"config.json": {"label2id": {"sound": 0, "fraud": 1}}}}`:                               "config.json: id2label",
	} {
		for _, l := range []Layout{l, reshaped} {
			err := l.Context().Check(stating(own).Context(l), false)
			if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("%s: %v", own, err)
			}
		}
	}
	words := Choice{Statement: stating(`{"settings": {"tokenizer.json": {"vocabulary": ["a"]}}}`), Local: []string{"wte"}}
	if must.Get(surveyOf(words, vector("w", 1), vector("wte.weight", 1))).Layout.Context() != nil {
		t.Error("a private embedding must have the founder's tokens")
	}
	private := must.Get(surveyOf(Choice{Statement: founder, Local: []string{"classifier"}}, tensors...)).Layout
	if private.Context()[classes] != "" {
		t.Error("a private head must have the founder's classes")
	}
}

func TestAnotherDrawIsToldFromTraining(t *testing.T) {
	network := func(seed uint64, deviation float64) []tensor {
		return []tensor{drawn("a", seed, 64, deviation), drawn("b", seed, 32, deviation), drawn("head", seed, 8, deviation)}
	}
	flat := func(tensors []tensor) (values Slice[float32]) {
		for _, t := range tensors {
			values = append(values, t.values...)
		}
		return values
	}
	l := must.Get(surveyOf(Choice{}, network(0, 0.1)...)).Layout
	judge := func(start []tensor, kept float32, seed uint64, moves float64) []string {
		values := flat(network(seed, moves))
		for i, v := range flat(start) {
			values[i] += kept * v
		}
		return must.Get(l.DrawnAnew(values, namesIn(l)))
	}
	for seed := uint64(1); seed < 200; seed++ {
		for _, moves := range []float64{0, 0.01, 0.1, 0.3, 1, 10} {
			if names := judge(network(0, 0.1), 0.8, seed, moves); names != nil {
				t.Fatalf("moves of %g from the true start: %v", moves, names)
			}
			if moves <= 0.1 && judge(network(1000+seed, 0.1), 1, seed, moves) == nil {
				t.Fatalf("moves of %g hide another start", moves)
			}
		}
		if names := judge(append(network(0, 0.1)[:2], drawn("head", 1000+seed, 8, 0.1)), 1, seed, 0.01); //
		!slices.Equal(names, []string{"head"}) {
			t.Fatalf("a head of the bank's own: %v", names)
		}
	}
	if must.Get(l.DrawnAnew(flat(network(1, 0.02)), namesIn(l))) == nil || judge(network(0, 0.1), 0.2, 1, 0) != nil {
		t.Error("a smaller initializer is not told from weight decay")
	}
	decayed := []tensor{drawn("a", 1, 64, 0.04), drawn("b", 1, 32, 0.01), drawn("head", 0, 8, 0.1)}
	if names := must.Get(l.DrawnAnew(flat(decayed), namesIn(l))); names != nil {
		t.Errorf("Adam's decay has erased the start of some layers: %v", names)
	}
	file := must.Get(OpenTemplate(bytes.NewReader(fileOf(nil, network(0, 0.1)...))))
	for seed := range uint64(2) {
		pinned := Choice{Pinned: must.Get(l.InitialDigest(flat(network(seed, 0.1))))}
		if hasSample := must.Get(file.Survey(pinned)).Layout[0].Start != nil; hasSample != (seed == 0) {
			t.Errorf("with seed %d pinned, the file is sampled: %t", seed, hasSample)
		}
	}
	one := drawn("a", 0, 64, 0.1)
	for name, survey := range map[string]*Survey{
		"one matrix":   must.Get(surveyOf(Choice{}, network(0, 0.1)[0])),
		"measurements": must.Get(surveyOf(Choice{}, network(0, 1)...)),
		"a tied pair":  must.Get(surveyOf(Choice{}, one, tensor{"copy", "F32", one.shape, one.values}, vector("v", 1))),
		"independent":  must.Get(surveyOf(Choice{Statement: Statement{Start: independent}}, network(0, 0.1)...)),
	} {
		isSmallAndRandom := name == "one matrix" || name == "a tied pair" // Bug 248.
		if hasStart := survey.Layout[0].Start != nil; hasStart != isSmallAndRandom {
			t.Errorf("%s has a start: %t", name, hasStart)
		}
	}
}

func TestOnlyAConstantIsSharedWithoutConsent(t *testing.T) {
	earlier := Layout{
		{Name: "bn.running_mean", Local: true, Constant: "0"}, {Name: "head", Local: true},
		{Name: "mask", Local: true, Constant: "0"},
	}
	now := Layout{{Name: "bn.running_mean"}, {Name: "head"}, {Name: "mask"}}
	if got := Exposed(Openings([]Layout{earlier, now}, nil)); !slices.Equal(got, []string{"bn.running_mean", "head"}) {
		t.Error(got)
	}
}
