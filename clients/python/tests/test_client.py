"""Runs against the loaded local cluster in RUVALE_PROFILE; ResearcherClientsTest starts one."""

import datetime
import json
import os
import socket
import tempfile
import unittest
from pathlib import Path

import pandas as pd

import ruvale

PROFILE = Path(os.environ["RUVALE_PROFILE"])
EXAMPLES = Path(__file__).parents[3] / "examples"
QUERY = {
    "index": {"select": "first", "where": "record_type = 'inpatient'"},
    "variables": {"age": {"aggregate": "index", "value": "age"}},
    "group_by": {"band": "CASE WHEN age >= 65 THEN '=älter' ELSE 'NA' END"},
    "measure": {"type": "count"},
    "epsilon": 0.5,
}
QUANTILES = {
    "type": "quantiles",
    "value": "age",
    "bins": [0, 40, 60, 75, 91],
    "probabilities": [0.25, 0.5],
}


class ClientTest(unittest.TestCase):
    def setUp(self):
        self.client = ruvale.Client.from_profile("python")

    def test_returns_a_data_frame_and_debits_a_retry_once(self):
        spent = self.client.fetch_budget()["epsilon_spent"]
        self.assertFalse(self.client.estimate_query(QUERY)["free"])
        result = self.client.run_query(QUERY)
        self.assertTrue(self.client.estimate_query(QUERY)["free"])

        self.assertEqual(self.client.run_query(QUERY).document, result.document)
        self.assertEqual(self.client.fetch_budget()["epsilon_spent"], spent + 0.5)
        self.assertEqual(result.epoch, self.client.fetch_latest_epoch())
        counts = result.frame.dropna(subset="count").set_index("band")["count"].to_dict()
        cells = [cell for cell in result.document["cells"] if not cell["suppressed"]]
        self.assertEqual(counts, {cell["group"]["band"]: cell["count"] for cell in cells})
        self.assertEqual(set(counts), {"=älter", "NA"})

    def test_refuses_weights_whose_labels_would_be_dropped(self):
        def estimate_rate(weights):
            standardize = {"by": {"old": "age > 50"}, "weights": weights}
            measure = {"type": "rate", "event": "age > 70", "standardize": standardize}
            return self.client.estimate_query({**QUERY, "measure": measure})

        with self.assertRaisesRegex(ruvale.RuvaleError, "weights has an index"):
            estimate_rate(pd.Series({True: 10, False: 1}))
        self.assertEqual(estimate_rate(pd.Series([1, 10])), estimate_rate([1, 10]))

    def test_reads_a_query_file(self):
        frame = self.client.run_query(EXAMPLES / "readmission.yaml").frame.dropna(subset="rate")

        self.assertFalse(frame.empty)
        self.assertTrue(frame["rate"].between(frame["lower_95"], frame["upper_95"]).all())

    def test_reads_a_query_file_in_the_charsets_of_the_command_line(self):
        text = json.dumps(QUERY, ensure_ascii=False, indent=1)
        expected_id = self.client.estimate_query(text)["query_id"]
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "query.json")
            for charset in ["utf-8", "utf-16-le", "utf-16-be"]:
                path.write_text("\ufeff" + text, encoding=charset, newline="\r\n")
                self.assertEqual(self.client.estimate_query(path)["query_id"], expected_id)
            read_descriptor, write_descriptor = os.pipe()
            with open(write_descriptor, "w", encoding="utf-8") as pipe:
                pipe.write(text)
            estimate = self.client.estimate_query(Path(f"/dev/fd/{read_descriptor}"))
            os.close(read_descriptor)
            self.assertEqual(estimate["query_id"], expected_id)
            path.write_text(text, encoding="latin-1")
            with self.assertRaisesRegex(ruvale.RuvaleError, "save it as UTF-8"):
                self.client.estimate_query(path)

    def test_keeps_the_columns_and_warns_when_all_values_are_suppressed(self):
        query = {**QUERY, "measure": QUANTILES}
        del query["group_by"]
        released = self.client.run_query(query)
        with self.assertWarnsRegex(ruvale.ResultWarning, "every cell is suppressed"):
            suppressed = self.client.run_query({**query, "cohort": "age + age = 3"})

        self.assertEqual(list(suppressed.frame.columns), list(released.frame.columns))
        self.assertTrue(suppressed.frame["quantile"].isna().all())
        self.assertIn("every cell is suppressed", suppressed.warnings[-1])
        frame = released.frame
        self.assertEqual(list(frame["probability"]), [0.25, 0.5])
        self.assertTrue(frame["quantile"].between(frame["lower_95"], frame["upper_95"]).all())

    def test_accepts_a_file_name_and_bins_of_python_values(self):
        path = EXAMPLES / "readmission.yaml"
        self.assertEqual(self.client.estimate_query(str(path)), self.client.estimate_query(path))
        variables = {**QUERY["variables"], "day": {"aggregate": "index", "value": "start_date"}}
        for value, bins in [
            ("age", range(0, 91, 45)),
            ("age", pd.Series([0, 45, 90]).to_numpy()),
            ("day", [datetime.date(year, 1, 1) for year in (2023, 2024, 2025)]),
        ]:
            groups = {"band": {"value": value, "bins": bins}}
            query = {**QUERY, "variables": variables, "group_by": groups}
            self.assertEqual(self.client.estimate_query(query)["group_count"], 3)

    def test_predicts_a_release_from_assumed_counts(self):
        for person_count, probability in [(9, 0), (100_000, 1)]:
            assume = {"persons": person_count, "events": person_count // 2}
            predictions = self.client.estimate_query(QUERY, assume=assume)["predictions"]
            self.assertEqual(predictions[0]["release_probability"], probability)

    def test_raises_typed_errors(self):
        with self.assertRaisesRegex(ruvale.RuvaleError, "profile token --project unknown"):
            ruvale.Client.from_profile("unknown")
        with self.assertRaisesRegex(ruvale.InvalidQueryError, "family_name"):
            self.client.run_query({**QUERY, "index": {"select": "first", "where": "family_name"}})
        with self.assertRaises(ruvale.BudgetExceededError):
            self.client.run_query({**QUERY, "epsilon": 1000})
        with self.assertRaises(ruvale.AuthenticationError):
            create_client(read_gateways(), "ruvale_unknown").fetch_budget()

    def test_fails_over_from_an_unresponsive_gateway(self):
        token = (PROFILE / "tokens/projects/python").read_text().strip()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"https://127.0.0.1:{listener.getsockname()[1]}"
            for _ in range(4):
                client = create_client([address, read_gateways()[0]], token)
                self.assertIn("hospital-01", client.fetch_schema()["sites"])


def read_gateways():
    return json.loads((PROFILE / "profile.json").read_text())["gateways"]


def create_client(gateways, token):
    return ruvale.Client(
        "python", gateways=gateways, token=token, ca_certificate=PROFILE / "ca.pem"
    )
