# Which promises independent testers have checked

The testers are models. A promise *held* only as far as that tester's runs show, and many were single runs. [The list](../lab/promises/promises.md) has over 300, and most are in no row here.

| tester of | commit | held | broken |
| --- | --- | --- | --- |
| the core, with a record of 295 rounds and 143 faults, on up to 20 nodes and with an existing etcd | 5a25a4ca | §S1, §S5, §C1 to §C7, §C9, §R1 to §R6, §R9, §R10, §Q1 to §Q6, §Q12, §F1 to §F4, §F10 to §F12, §F17, §B1, §V3, §N2 | §F9, §F15, §F19, §M4, §M5, §N40, §N43 |
| the clients, with power cuts and full disks, and a provisioned FLARE | 5a25a4ca | §B3, §B5, §B6, §C1, §C6, §D1 to §D3, §D8 to §D10, §H4, §H5, §Q5, §N46, §N53 to §N56, §N58, §N60, §N77 | §D4, §Q8, §N30, §N80, §N81, §N87 |
| the operator's tools, with 1,600 rounds in S3, and restores under running loops | 5a25a4ca | §A8, §N100, §N110, §N113, §N115, §N125, §N127, §N131 | §A3, §A9, §A10, §A19, §D2, §D5, §D8, §F17, §F25, §M3, §S4, §N116, §N121, §N122 |
| the fixes of training and files | 432ef9fa | §B8, §C3, §C6, §Q4, §N55 | §N54, and the saved heads and privacy budget |
| the fixes of receipts and votes, with two disks destroyed in each of 44 rounds | 72c50160 | §S1, §S5, §C1 to §C7, §C9, §Q1 to §Q3, §Q6, §R1 to §R6, §R9, §R10, §F1 to §F4 | §A5, §A12, §F7, §F9, §F19, §Q4, §Q5, §S4 |
| the fixes of backups and restores | 7e119964 | not listed | §A9, §A10, §A19, §F12, §Q7, §R5, §S4, §N115, §N116, §N122, §N125 |
| the fixes of bases, disks and limits | before they were merged | not listed | those of [an attempt that was undone](handed-bases.patch) |
| the core, with records of 295 rounds and 99 faults, on up to 54 nodes and with cuts inside an existing etcd | 541488a8 | §S1, §S3 to §S5, §S14, §C1 to §C7, §C9, §R1 to §R6, §R9, §R10, §Q1 to §Q3, §Q6, §Q12, §F1 to §F3, §F8, §F11, §F12, §F23, §M1, §D1 to §D3, §B1, §V3, §N2 | §F4, §F10, §F17, §F19, §F22, §Q4, §Q5, §Q10 |
| Flower, the Go client and the privacy budget | 541488a8 | §C1, §C3, §C6, §C8, §R1, §R3, §Q4, §Q5, §Q8, §K4, §K5, §H4, §H5, §B3, §B6, §B8, §B17, §N46, §N53 to §N56, §N58, §N61, §N65, §N72 | §B5, §B10, §N63, §N81, §N82 |
| killed recoveries, S3 with 2,191 objects, and upgrades | 541488a8 | §A8 to §A10, §A19, §D1, §F17, §H4, §K2, §K4, §K8, §V1, §N72, §N105, §N107, §N109, §N110, §N112, §N113, §N115, §N116, §N121, §N122, §N125 | §A2, §F5, §F10, §F12, §F25, §S2, §N36, §N108 |
| the fixes of the deadline, the door, the marks and two voters | 6ffc6e68 | §S1, §S4, §C1 to §C6, §C9, §R1 to §R6, §R9, §R10, §F1, §F2, §F4, §F11, §F12, §F14, §F25 | §A5, §F3, §Q2, §Q10 |
| the later fixes of differences | cce6c0b8 | not listed | those of bugs 506 to 509 |
| the fixes of deletions, restores and files | fc4be5cf | not listed | §Q4, §Q5, and those of bugs 412 and 510 |
| the fixes of privacy, the Trainer and Flower | e4e11cca | not listed | §B10, and those of bugs 491 and 493 |
| the core, with records of 154 rounds and 57 faults, power cuts, and 31 more losses of two disks | 99f93d02 | §S1 to §S3, §S5, §S14, §C1 to §C7, §C9, §R1 to §R6, §R9, §R10, §Q1 to §Q6, §Q12, §F1 to §F3, §F5, §F8, §F10 to §F12, §A2, §M1, §D1 to §D3, §B1, §V3, §N2 | §S4, §F4, §F9, §F19 |
| Flower with a real SuperLink, several ranks, key holders and the privacy budget | 99f93d02 | §C6, §D1, §H2 to §H5, §H7, §K4, §K5, §K7, §V1, §N65, §N72, §N77, §N82, §N159 | §B5, §B10, §B14, §B18, §N63, §N71, §N74, §N79, §N83, §N84, §N163 |
| about 20 random series of an operator's commands, wrong clocks and full disks | 99f93d02 | §A8, §F3, §F25, §D1, §K2, §K4, §K8, §K9, §V1, §X12, §N96, §N105, §N106, §N112, §N136, §N143, §N147, §N162 | §A1, §A2, §A6, §A9, §A10, §A12, §A19, §B6, §D6, §D11, §F4, §F9, §F19, §M1, §Q8, §V3, §N26, §N121, §N122, §N128, §N138, §N140, §N142, §N151, §N159, §N161 |
| the fixes of the ledger and its recovery | 9ff24c28 | §S3, §F1, §F5, §F10, §N128 | §F23, and those of bugs 7 and 553 |
| the fixes at the banks | 9ff24c28 | §B6, §B8, §X14, §N60, §N74 | §B10, §B14, §N83, §N84 |
| the fixes of witnesses, orders and the cadence | 9ff24c28 | §A9, §F2, §F4, §Q2, §Q7 | §F1, §N35 |
| the core, with records of 475 rounds and 203 faults, 56 more losses of two disks, and an existing etcd at its quota | 3f7b5c18 | §S1, §S2, §S5, §C1 to §C7, §C9, §R1 to §R6, §R9, §R10, §Q1 to §Q6, §Q12, §F1 to §F4, §F8, §F10, §F11, §F17, §F19, §F23, §F25, §H4, §H5, §H8, §M1, §M4, §D1 to §D3, §B1, §N2, §N36, §N103 | §S3, §S4, §A2, §A3, §F5, §F7, §F9, §F12, §F22, §M5, §V3 |
| holders' disks, late updates, a provisioned FLARE and the privacy budget | 3f7b5c18 | §C1, §C3, §C6, §C9, §A6, §B6, §B7, §D1, §D2, §H5, §H6, §K4, §Q8, §X14, §N60, §N65, §N79, §N84, §N148 | §B5, §B10, §B14, §B18, §D4, §H4, §R1, §R5, §S8, §N9, §N25, §N72, §N81 |
| about 13 random series of an operator's commands on 3 to 6 nodes, with upgrades | 3f7b5c18 | §A2, §A3, §A5, §A6, §A9, §A11 to §A13, §A16, §A18, §A20, §K2 to §K5, §K8, §M1, §D1, §D2, §D4, §D8, §F12, §F25, §V1, §N91, §N92, §N94 to §N97, §N99, §N100, §N108 to §N110, §N112, §N117, §N118, §N122, §N123, §N127 | §A4, §A7, §A10, §C1, §C5, §F3, §K9, §R1, §R3, §R5, §S4, §V3, §N12, §N107, §N111, §N125, §N152 |
| the last fixes of marks, votes and recoveries | d68d8f08 | not listed | §S3, §S4, §A2, §F5, §F7, §F9, §V3 |
| the last fixes of training | before they were merged | not listed | §B5, §B10, §V1, §N83 |

Nobody has yet tried the built-in ledger's quota, a real cap on memory, or a model whose own sums do not fit in memory.
