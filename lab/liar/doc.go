// Package liar attacks clusters of real processes with real kits. Its tests play a
// node that forges the ledger, a node that lies to banks, and an operator who abuses
// its orders. SECURITY.md says what each of them can and cannot achieve.
// A fault campaign with a lying node uses its Forger too.
package liar
