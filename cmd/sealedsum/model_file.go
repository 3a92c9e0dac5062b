package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/plan"
)

// addChoiceFlags lets the user overrule which tensors of a model's file stay at the bank.
func addChoiceFlags(cmd *cobra.Command) *model.Choice {
	choice := new(model.Choice)
	cmd.Flags().StringArrayVar(&choice.Local, "local", nil,
		"keep these `tensors` at each bank, such as running statistics and masks: "+
			"a name, a module or a pattern with *; may be repeated")
	cmd.Flags().StringArrayVar(&choice.Share, "share", nil,
		"average these `tensors`, although they look like running statistics or masks; may be repeated")
	cmd.Flags().Func("statement", "a JSON `file` that states the tensors' roles, ties or labels, or the model's settings",
		func(path string) (err error) {
			choice.Statement, err = dealer.ReadStatement(path)
			return err
		})
	return choice
}

// surveyFile reads a model's file, and says which of its tensors stay at the bank.
func surveyFile(cmd *cobra.Command, path string, choice model.Choice) (*model.Survey, error) {
	choice.HasBound = cmd.Flags().Changed("bound") && !cmd.Flags().Changed("differences")
	survey, err := dealer.SurveyFile(path, choice)
	if err == nil {
		err = dealer.CheckStated(path, survey)
	}
	if err != nil {
		return nil, err
	}
	if note := survey.LocalNote("--share or --local"); note != "" {
		cmd.PrintErrln("note:", note)
	}
	return survey, nil
}

// trialKitsBeside returns the banks' kits that 'dev up' wrote beside an operator's, or nil for any other operator.
func trialKitsBeside(operatorKit string) (kits []string) {
	cluster := filepath.Join(operatorKit, "..")
	own, err := kit.ReadFederation(operatorKit)
	if err != nil || own.Name != dealer.TrialName {
		return nil
	}
	if _, err := os.Stat(dealer.AuthorityDir(cluster)); err != nil {
		return nil
	}
	banks, _ := os.ReadDir(dealer.BankDir(cluster, ""))
	for _, bank := range banks {
		dir := dealer.BankDir(cluster, bank.Name())
		if its, err := kit.ReadFederation(dir); err == nil && its.Genesis == own.Genesis {
			kits = append(kits, dir)
		}
	}
	return kits
}

// fitBound gives a request room for a model's values, unless the command was given a bound.
// It returns what the user must be told of the result, or "".
func fitBound(cmd *cobra.Command, request plan.Request, s *model.Survey) (_ plan.Request, note string, err error) {
	if request.Differences {
		return request, "", nil
	}
	if cmd.Flags().Changed("bound") {
		return request, s.BoundWarning(request.Bound), nil
	}
	largest := fmt.Sprintf("the model's largest value is %v, in %q", float32(s.Largest), s.LargestIn)
	fitted, err := request.WithRoomFor(s.Largest, !cmd.Flags().Changed("tolerance"))
	if err != nil {
		return request, "", fmt.Errorf("%s, and %w. If that tensor is not trained, keep it at the bank with --local",
			largest, err)
	}
	if fitted != request {
		note = fmt.Sprintf("warning: %s, so the bound is %g instead of %g, with a tolerance of %g",
			largest, fitted.Bound, request.Bound, fitted.Tolerance)
	}
	return fitted, note, nil
}
