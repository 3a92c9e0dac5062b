package dealer

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var bankColumns = []string{"name", "cap", "min_weight", "fingerprint"}

// No column's name has a separator in it, so the first one outside a comment is the file's.
var firstSeparator = regexp.MustCompile(`(?m)^[^#,;\t\n]*([,;\t])`)

// parseBanks reads a list as a spreadsheet saves it. The first row that is not empty names the columns.
func parseBanks(text []byte) (banks []bankTable, err error) {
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
		if column != "" && (!slices.Contains(bankColumns, column) || slices.Contains(columns, column)) {
			return nil, fmt.Errorf("it has a column %q: its first line may name only %s, each once",
				column, strings.Join(bankColumns, ", "))
		}
		columns = append(columns, column)
	}
	return columns, nil
}

func parseBank(columns, row []string) (bank bankTable, err error) {
	// With a missing or an extra separator, as in 1,000, a number would land in another column.
	if len(row) != len(columns) {
		return bank, fmt.Errorf("wrong number of fields: %d, where the first line has %d", len(row), len(columns))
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
		default:
			err = fmt.Errorf("%q is in a column that has no name", cell)
		}
		if err != nil {
			return bank, err
		}
	}
	return bank, nil
}

func parseWeight(column, cell string) (uint64, error) {
	weight, err := strconv.ParseUint(strings.ReplaceAll(cell, "_", ""), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s is %q, and must be a whole number, in digits only", column, cell)
	}
	return weight, nil
}
