package operate

import (
	"errors"
	"syscall"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

func TestANodeThatRestartsAfterTheSurveyMayBeTriedAgain(t *testing.T) {
	for cause, want := range map[error]refusal.Code{
		syscall.ECONNREFUSED:                 refusal.Unavailable,
		refusal.New(refusal.Forbidden, "no"): refusal.Forbidden,
	} {
		err := Survey{{}}.each(func(NodeRow) error { return cause })
		if failure, _ := errors.AsType[*refusal.Error](err); failure == nil || failure.Code != want {
			t.Errorf("%v should end the command as %s", err, want)
		}
	}
}
