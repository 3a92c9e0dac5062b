package textfile

import (
	"os"
	"path/filepath"
	"testing"
)

func TestEveryWayToSaveTextReadsTheSame(t *testing.T) {
	for _, saved := range []string{"aé", "\xef\xbb\xbfaé", "\xff\xfea\x00\xe9\x00", "\xfe\xff\x00a\x00\xe9"} {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := Read(path); string(got) != "aé" || err != nil {
			t.Errorf("%q is read as %q, %v", saved, got, err)
		}
	}
}

func TestJSONSurvivesTheBodyOfAMail(t *testing.T) {
	for _, mailed := range []string{
		`{"text": "a b\ncd"}`,
		"{\"text\": \"a b\\\nnc\r\n d\"}",
		"Here it is:\n\n{\n  \"te\nxt\": \"a b\\ncd\"\n}\n\nRegards",
	} {
		var got struct{ Text string }
		if err := UnmarshalMailed([]byte(mailed), &got); got.Text != "a b\ncd" || err != nil {
			t.Errorf("%q is read as %q, %v", mailed, got.Text, err)
		}
	}
	if UnmarshalMailed([]byte(`{"text": "cut sho`), new(any)) == nil {
		t.Error("a mail that was cut short is read")
	}
}
