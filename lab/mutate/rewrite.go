package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"regexp"
	"slices"
	"strings"
)

// A site is one mutant: one change to one expression.
type site struct {
	id       int
	file     string
	line     int
	function string
	// change is never, always, inverted, ignored or boundary.
	change string
	// text is the expression, after the call that gave its error if it only looks at one.
	text  string
	topic string

	// outcome is empty if the mutant survived, and by names the test that caught it.
	outcome, by string
	// tests are those in which the mutant would change a value.
	tests []*test
}

// name identifies a mutant without its file or line, so that it outlasts edits nearby.
func (s *site) name() string {
	return fmt.Sprintf("%s.%s %s: %s", path.Base(path.Dir(s.file)), s.function, s.change, s.text)
}

// topics sort the mutants by the words in them. The first that matches counts.
var topics = []struct {
	name  string
	words *regexp.Regexp
}{
	{
		"signature",
		regexp.MustCompile(`(?i)\bverify\b|\.verify|sign(ed|er|ing|ature)|revoked|NotAfter|Voucher|IsSound|` +
			`isCurrent\(node|CheckReceipt|\bby\.Name`),
	},
	{"threshold", regexp.MustCompile(`Needed\b|\bReplicas\b|Threshold|Quorum|Corrupt\(|LargestPortion|Lopsided`)},
	{
		"hash",
		regexp.MustCompile(`(?i)hash|checksum|digest|fingerprint|basis|charter|genesis|\.Entries [!=]=|` +
			`[!=]= \S*(?-i:Manifest|\.Entries)\b|IsMadeFrom|isVerifiedSince|countUnverified`),
	},
}

// deletes matches the functions that decide what is deleted.
var deletes = regexp.MustCompile(
	`(?i)retire|expire$|remove|delete|prune|sweep|discard|StillNeeded|lacking$|reporters|` +
		`drop(Spools|Offers|Beliefs)|forgetBefore|keepNewest|isUnneeded|isGone|takeEarlier|endRound`)

var (
	looksAtError = regexp.MustCompile(`^\w*[eE]rr [!=]= nil$`)
	isCheck      = regexp.MustCompile(`(?i)^(\w+\.)*(check|verify)\w*$`)
	comparisons  = map[token.Token]string{token.LSS: "Less", token.LEQ: "AtMost", token.GTR: "More", token.GEQ: "AtLeast"}
)

func topicOf(function, text string, onlyError bool) string {
	for _, topic := range topics {
		if topic.words.MatchString(text) {
			return topic.name
		}
	}
	switch {
	case onlyError:
		return "error"
	case deletes.MatchString(function):
		return "deletion"
	}
	return "other"
}

// rewriter wraps the expressions of one file in calls of package mutant. It adds no lines.
type rewriter struct {
	file     string
	source   []byte
	lines    *token.File
	sites    []*site
	edits    []edit
	function string
	// lastCall is the call that most recently gave an error.
	lastCall string
}

// edit replaces length bytes at an offset.
type edit struct {
	offset, length int
	text           string
}

// rewrite returns a file with all its mutants compiled in, and adds them to sites.
func rewrite(file string, source []byte, sites []*site) ([]byte, []*site, error) {
	files := token.NewFileSet()
	tree, err := parser.ParseFile(files, file, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, nil, err
	}
	r := &rewriter{file: file, source: source, lines: files.File(tree.Pos()), sites: sites}
	for _, declaration := range tree.Decls {
		function, ok := declaration.(*ast.FuncDecl)
		if ok && function.Body != nil {
			r.function = function.Name.Name
			ast.Inspect(function.Body, r.visit)
		}
	}
	if len(r.edits) > 0 {
		r.insert(tree.Name.End(), `; import "github.com/sealedsum/sealedsum/lab/mutate/mutant"`)
	}
	// Outer calls were added first, so a stable sort nests them properly.
	slices.SortStableFunc(r.edits, func(a, b edit) int { return cmp.Or(a.offset-b.offset, a.length-b.length) })
	var rewritten []byte
	done := 0
	for _, e := range r.edits {
		rewritten = append(append(rewritten, source[done:e.offset]...), e.text...)
		done = e.offset + e.length
	}
	return append(rewritten, source[done:]...), r.sites, nil
}

func (r *rewriter) visit(node ast.Node) bool {
	switch n := node.(type) {
	case *ast.AssignStmt:
		r.noteCall(n)
	case *ast.IfStmt:
		r.noteCall(n.Init)
		r.condition(n.Cond)
	case *ast.SwitchStmt:
		r.noteCall(n.Init)
		for _, clause := range n.Body.List {
			for _, condition := range clause.(*ast.CaseClause).List {
				if n.Tag == nil {
					r.condition(condition)
				}
			}
		}
	case *ast.ReturnStmt:
		for _, result := range n.Results {
			r.ignore(result)
			if operator := operatorOf(result); operator.Precedence() == token.EQL.Precedence() {
				r.wrap(result, "Never")
				r.wrap(result, "Always")
			}
		}
	case *ast.CallExpr:
		if r.textOf(n.Fun) == "cmp.Or" {
			for _, argument := range n.Args {
				r.ignore(argument)
			}
		}
	case *ast.BinaryExpr:
		r.binary(n)
	}
	return true
}

func operatorOf(e ast.Expr) token.Token {
	binary, ok := ast.Unparen(e).(*ast.BinaryExpr)
	if !ok {
		return token.ILLEGAL
	}
	return binary.Op
}

func (r *rewriter) noteCall(statement ast.Stmt) {
	assignment, ok := statement.(*ast.AssignStmt)
	if !ok || !looksAtError.MatchString(r.textOf(assignment.Lhs[len(assignment.Lhs)-1])+" != nil") {
		return
	}
	r.lastCall = ""
	if call, ok := assignment.Rhs[0].(*ast.CallExpr); ok {
		r.lastCall = r.textOf(call.Fun)
	}
}

// condition leaves out what the mutants of a compound condition's operands already do.
func (r *rewriter) condition(e ast.Expr) {
	r.wrap(e, "Inverted")
	if operatorOf(e) != token.LOR {
		r.wrap(e, "Never")
	}
	if operatorOf(e) != token.LOR && operatorOf(e) != token.LAND {
		r.wrap(e, "Always")
	}
}

// binary removes each operand of && and ||, and moves the boundary of a comparison.
func (r *rewriter) binary(e *ast.BinaryExpr) {
	if function := comparisons[e.Op]; function != "" {
		r.insert(e.Pos(), fmt.Sprintf("mutant.%s(%d, ", function, r.add(e, "boundary")))
		r.edits = append(r.edits, edit{r.lines.Offset(e.OpPos), len(e.Op.String()), ","})
		r.insert(e.End(), ")")
	}
	neutral := map[token.Token]string{token.LAND: "Always", token.LOR: "Never"}[e.Op]
	for _, operand := range []ast.Expr{e.X, e.Y} {
		if neutral != "" && operatorOf(operand) != e.Op {
			r.wrap(operand, neutral)
		}
	}
}

func (r *rewriter) ignore(e ast.Expr) {
	call, ok := e.(*ast.CallExpr)
	// A check that returns more than an error cannot be wrapped, and its callers' conditions are mutated instead.
	if ok && isCheck.MatchString(r.textOf(call.Fun)) && returnsOnlyError[lastName(r.textOf(call.Fun))] {
		r.wrap(e, "Ignored")
	}
}

func lastName(selector string) string { return selector[strings.LastIndex(selector, ".")+1:] }

// returnsOnlyError has the names of which every function in the tree returns an error and nothing else.
var returnsOnlyError = map[string]bool{}

// noteResults adds a file's functions to returnsOnlyError.
func noteResults(source []byte) {
	tree, err := parser.ParseFile(token.NewFileSet(), "", source, parser.SkipObjectResolution)
	if err != nil {
		return // the build will say what is wrong
	}
	for _, declaration := range tree.Decls {
		if function, ok := declaration.(*ast.FuncDecl); ok {
			results, name := function.Type.Results, function.Name.Name
			soFar, seen := returnsOnlyError[name]
			returnsOnlyError[name] = (soFar || !seen) && results.NumFields() == 1 && fmt.Sprint(results.List[0].Type) == "error"
		}
	}
}

func (r *rewriter) wrap(e ast.Expr, function string) {
	r.insert(e.Pos(), fmt.Sprintf("mutant.%s(%d, ", function, r.add(e, strings.ToLower(function))))
	r.insert(e.End(), ")")
}

func (r *rewriter) add(e ast.Expr, change string) int {
	text := r.textOf(e)
	onlyError := looksAtError.MatchString(text)
	if onlyError {
		text = r.lastCall + "; " + text
	}
	s := &site{
		id:       len(r.sites) + 1,
		file:     r.file,
		line:     r.lines.Line(e.Pos()),
		function: r.function,
		change:   change,
		text:     text,
	}
	s.topic = topicOf(r.function, text, onlyError && !isCheck.MatchString(r.lastCall))
	r.sites = append(r.sites, s)
	return s.id
}

func (r *rewriter) insert(at token.Pos, text string) {
	r.edits = append(r.edits, edit{r.lines.Offset(at), 0, text})
}

func (r *rewriter) textOf(n ast.Node) string {
	return strings.Join(strings.Fields(string(r.source[r.lines.Offset(n.Pos()):r.lines.Offset(n.End())])), " ")
}
