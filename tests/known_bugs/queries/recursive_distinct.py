"""DISTINCT in a recursive term must apply to all rows of one iteration."""

from sql_cases import Case, Step, run_cases

SETUP = [
    'CREATE TABLE approvers (employee_id INT, approver_id INT)',
    'INSERT INTO approvers VALUES (1, 2), (1, 3), (2, 4), (3, 4), (4, 5)',
]
CASES = [
    Case(
        'two paths to one row', SETUP,
        steps=[
            Step('WITH RECURSIVE r(id) AS (SELECT 1 UNION ALL SELECT DISTINCT approver_id FROM r JOIN approvers ON employee_id = r.id) SELECT id FROM r',
                 ('SELECT 5', [('1',), ('2',), ('3',), ('4',), ('5',)])),
        ],
        control_steps=[
            Step('WITH RECURSIVE r(id) AS (SELECT 1 UNION ALL SELECT approver_id FROM r JOIN approvers ON employee_id = r.id) SELECT id FROM r',
                 ('SELECT 7', [('1',), ('2',), ('3',), ('4',), ('4',), ('5',), ('5',)])),
        ]),
]

if __name__ == "__main__":
    run_cases(CASES)
