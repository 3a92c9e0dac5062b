package dealer

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math/big"
	"regexp"
	"slices"
	"strings"
)

var bankColumns = []string{"name", "cap", "min_weight", "fingerprint"}

var (
	// No column's name has a separator in it, so the first one outside a comment is the file's.
	firstSeparator = regexp.MustCompile(`(?m)^[^#,;\t\n]*([,;\t])`)
	lineEnd        = regexp.MustCompile(`\r\n?`)
	// Spreadsheets and pandas write whole numbers as 2.000000E+06 and 1000000.0 too.
	number = regexp.MustCompile(`^\d+(\.\d+)?([eE]\+?\d\d?)?$`)
	// These are what a thousands separator leaves: the 000 of 750,000, and 750.000.
	thousands = regexp.MustCompile(`^(0|\d{1,3}\.\d)\d\d$`)
)

// parseBanks reads a list as a spreadsheet saves it. The first row that is not empty names the columns.
func parseBanks(text []byte) (banks []bankTable, err error) {
	text = lineEnd.ReplaceAll(text, []byte("\n"))
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comment, reader.FieldsPerRecord = '#', -1
	if found := firstSeparator.FindSubmatch(text); found != nil {
		reader.Comma = rune(found[1][0])
	}
	var columns []string
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return banks, nil
		} else if err != nil {
			return nil, err
		}
		for i := range row {
			row[i] = strings.TrimSpace(row[i])
		}
		switch filled := strings.Join(row, ""); {
		case filled == "" || filled == "sep=": // which tells Excel the separator
		case columns == nil:
			columns, err = parseColumns(row)
		default:
			var bank bankTable
			bank, err = parseBank(columns, row)
			banks = append(banks, bank)
		}
		if err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func parseColumns(row []string) (columns []string, err error) {
	for _, cell := range row {
		column := strings.ReplaceAll(strings.ToLower(cell), " ", "_")
		if slices.Contains(bankColumns, column) && slices.Contains(columns, column) {
			return nil, fmt.Errorf("it has a column %q twice", column)
		}
		columns = append(columns, column)
	}
	if !slices.Contains(columns, "name") {
		return nil, fmt.Errorf(`it has no column "name": its first line must name the columns, such as %s`,
			strings.Join(bankColumns, ","))
	}
	return columns, nil
}

// parseBank passes over remarks. A number among them is refused: its column's name may be misspelt,
// or it may be the rest of a number that has a thousands separator.
func parseBank(columns, row []string) (bank bankTable, err error) {
	if len(row) > len(columns) {
		return bank, fmt.Errorf("wrong number of fields: %d, where the first line has %d: %s",
			len(row), len(columns), noSeparator)
	}
	for i, cell := range row {
		switch column := columns[i]; {
		case cell == "":
		case column == "name":
			bank.Name = cell
		case column == "fingerprint":
			bank.Fingerprint = cell
		case column == "cap":
			bank.Cap, err = parseWeight(column, cell)
		case column == "min_weight":
			bank.Least, err = parseWeight(column, cell)
		case column == "" && i == 0: // pandas numbers the rows there
		case column == "":
			err = fmt.Errorf("%q is in a column that has no name", cell)
		case number.MatchString(cell):
			err = fmt.Errorf("the number %s is in the column %q, which is none of %s: correct or remove that column, and %s",
				cell, column, strings.Join(bankColumns, ", "), noSeparator)
		}
		if err != nil {
			return bank, err
		}
	}
	return bank, nil
}

const noSeparator = "write numbers with no thousands separator"

func parseWeight(column, cell string) (uint64, error) {
	if digits := strings.ReplaceAll(cell, "_", ""); number.MatchString(digits) && !thousands.MatchString(digits) {
		if weight, ok := new(big.Rat).SetString(digits); ok && weight.IsInt() && weight.Num().IsUint64() {
			return weight.Num().Uint64(), nil
		}
	}
	return 0, fmt.Errorf("%s is %q, and must be a whole number: %s", column, cell, noSeparator)
}
