package httpapi_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/httpapi"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/mail"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/version"
)

func loadSpec() *openapi3.T {
	return must.Get(openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml"))
}

func TestOpenAPIIsOfThisRelease(t *testing.T) {
	if got := loadSpec().Info.Version; got != version.Release {
		t.Errorf("docs/openapi.yaml has the version %s: set it to %s", got, version.Release)
	}
}

func TestOpenAPIHasEveryRouteAndCode(t *testing.T) {
	spec := loadSpec()
	var documented, served []string
	for path, item := range spec.Paths.Map() {
		for method, operation := range item.Operations() {
			documented = append(documented, fmt.Sprint(method, " ", path, " ", operation.Extensions["x-roles"]))
		}
	}
	for _, route := range httpapi.Routes {
		served = append(served, fmt.Sprint(route.Pattern, " ", route.Roles))
	}
	documented = append(documented, fmt.Sprint(spec.Components.Schemas["Problem"].Value.Properties["code"].Value.Enum))
	var codes []refusal.Code
	for _, kind := range refusal.Kinds {
		codes = append(codes, kind.Code)
	}
	served = append(served, fmt.Sprint(codes))
	slices.Sort(documented)
	slices.Sort(served)
	if !slices.Equal(documented, served) {
		t.Errorf("documented:\n%s\n\nserved:\n%s", strings.Join(documented, "\n"), strings.Join(served, "\n"))
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// validating checks each call against the specification, and notes it in seen.
func validating(t *testing.T, seen *sync.Map) api.Wrap {
	router := must.Get(legacy.NewRouter(loadSpec()))
	return func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			if r.URL.Path == "/v1/ping" {
				return next.RoundTrip(r) // it may outlive the test
			}
			route, params, err := router.FindRoute(r)
			if err != nil {
				t.Errorf("%s: %v", r.URL.Path, err)
				return nil, err
			}
			in := &openapi3filter.RequestValidationInput{Request: r, PathParams: params, Route: route}
			if err := openapi3filter.ValidateRequest(r.Context(), in); err != nil {
				t.Errorf("%s: %v", r.URL.Path, err)
			}
			resp, err := next.RoundTrip(r)
			if err != nil {
				return nil, err
			}
			body, err := io.ReadAll(resp.Body)
			resp.Body.Close()
			if err != nil {
				return nil, err
			}
			resp.Body = io.NopCloser(bytes.NewReader(body))
			out := &openapi3filter.ResponseValidationInput{
				RequestValidationInput: in, Status: resp.StatusCode, Header: resp.Header,
			}
			if err := openapi3filter.ValidateResponse(r.Context(), out.SetBodyBytes(body)); err != nil {
				t.Errorf("%s: %v", r.URL.Path, err)
			}
			seen.Store(route.Operation.OperationID, true)
			return resp, nil
		})
	}
}

func TestTrafficMatchesOpenAPI(t *testing.T) {
	t.Parallel()
	var seen sync.Map
	ctx, c, wrap := clustertest.Context(t), clustertest.Up(t, clustertest.Small()), validating(t, &seen)
	for i := range 4 {
		b := newBank(c, i, 1, wrap)
		b.upload.Resume = true
		must.Get(b.Send(ctx, b.upload))
		if _, err := b.Send(ctx, b.upload); !refusal.Is(err, refusal.Duplicate) {
			t.Errorf("a second upload: %v", err)
		}
	}
	operator := remote.New(must.Get(kit.Open(c.OperatorKit())), wrap)
	must.Get(operator.Await(ctx, 1, clustertest.Patience))
	must.Do(operate.Audit(ctx, operator, must.Get(operator.Await(ctx, 0, 0))))
	must.Get(operator.Status(ctx))
	must.Get(operate.Overview(ctx, operator))
	must.Do(operate.OpenRound(ctx, operator, 2))
	must.Do(operate.Abandon(ctx, operator, 2, "a test"))
	must.Get(operate.SetCap(ctx, operator, "bank-0001", 5))
	must.Get(operate.Amend(ctx, operator, policy.Amendment{Cadence: new(time.Second)}))
	must.Get(operate.Revoke(ctx, operator, round.Revocation{Serial: "1f"}))
	must.Get(operate.SetDraining(ctx, operator, "node-1", false))
	if _, err := operate.Remove(ctx, operator, "node-1"); !refusal.Is(err, refusal.BadRequest) {
		t.Errorf("removing a node that is not drained: %v", err)
	}
	must.Get(operate.Snapshot(ctx, operator))
	must.Get(operator.Log(ctx))
	renewal := filepath.Join(t.TempDir(), "renewal.mail")
	cover := must.Get(must.Get(dealer.Open(c.AuthorityDir())).Renew(renewal, time.Now().Add(time.Hour)))
	must.Do(operate.PostMail(ctx, operator, must.Get(mail.ParseBundle(must.Get(os.ReadFile(renewal)))), cover.Edition))
	must.Get(newBank(c, 0, 1, wrap).Conn("node-1").Mail(ctx, 0, 1))
	must.Get(operate.Certificates(ctx, operator))
	const ids = "mail postMail certificates " +
		"status overview latest round manifest aggregate begin putPiece ackAgain commit sum tip order snapshot orders"
	for _, id := range strings.Fields(ids) {
		if _, ok := seen.Load(id); !ok {
			t.Errorf("%s was not exercised", id)
		}
	}
}
