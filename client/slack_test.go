package client_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// saySlack changes what a node's confirmation says of the third disk.
func (e *exchange) saySlack(slack api.Slack) {
	var receipt api.Receipt
	must.Do(json.Unmarshal(e.answer, &receipt))
	receipt.Slack = slack
	e.answer = must.Get(json.Marshal(receipt))
}

func (e *exchange) keepWaiting() {
	time.Sleep(8 * time.Second)
	e.answer = must.Get(json.Marshal(api.SlackAnswer{Slack: api.SlackLate}))
}

func TestSubmitWaitsWhileTheThirdDiskIsLate(t *testing.T) {
	for name, c := range map[string]struct {
		said         api.Slack
		losesAnswers bool
	}{
		"the witnesses say so":        {said: api.SlackLate},
		"the commit's answer is lost": {said: api.SlackLate, losesAnswers: true},
		"the witnesses cannot tell":   {said: api.SlackUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, specOf(3, 3, 0), func(w *world) {
				var hasLost atomic.Bool
				timelyAt := time.Now().Add(40 * time.Second)
				w.intercept(func(e *exchange) {
					e.deliver()
					switch isCommit := strings.HasSuffix(e.URL.Path, "/commit"); {
					case e.status != http.StatusOK || time.Now().After(timelyAt):
					case isCommit && c.losesAnswers && !hasLost.Swap(true):
						e.status = 0
					case isCommit && c.said == api.SlackUnknown, strings.HasSuffix(e.URL.Path, "/confirm"):
						e.saySlack(c.said)
					case strings.HasSuffix(e.URL.Path, "/slack"):
						e.keepWaiting()
					}
				})
				if w.submit(1, 0); time.Now().Before(timelyAt) {
					w.Errorf("promise 11: Submit returned %s too soon", time.Until(timelyAt))
				}
			})
		})
	}
}

func TestOneNodeCannotKeepABankWaitingForTheThirdDisk(t *testing.T) {
	inMemory(t, specOf(3, 3, 0), func(w *world) {
		var liar atomic.Value
		w.intercept(func(e *exchange) {
			e.deliver()
			switch node := e.URL.Hostname(); {
			case strings.HasSuffix(e.URL.Path, "/confirm") && liar.CompareAndSwap(nil, node):
				e.saySlack(api.SlackLate)
			case strings.HasSuffix(e.URL.Path, "/slack") && liar.Load() == node:
				select {
				case <-e.Context().Done():
				case <-time.After(wait):
				}
				e.status = 0
			}
		})
		began := time.Now()
		if w.submit(1, 0); liar.Load() == nil || time.Since(began) > 40*time.Second {
			w.Errorf("Submit took %s, and the liar was %v", time.Since(began), liar.Load())
		}
	})
}
