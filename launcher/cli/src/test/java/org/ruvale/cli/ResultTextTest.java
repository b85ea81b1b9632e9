package org.ruvale.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class ResultTextTest {
  @ParameterizedTest
  @CsvSource({
    "123456.25, 2023.716, 2023.701, 2023.731, 123456.25 false 50 2023.72 2023.7 2023.73",
    "0.1234567, 1.000012, 1.000007, 1.000017, 0.1234567 false 50 1.000012 1.000007 1.000017",
    "1.5, 1234567.8, 1134567.8, 1334567.8, 1.5 false 50 1234568 1134568 1334568",
    "1.5, 0.5123456, 0.4123456, 0.6123456, 1.5 false 50 0.51235 0.41235 0.61235"
  })
  void keepsLabelsExactAndBoundsDistinct(
      String label, String mean, String lower, String upper, String expectedRow) {
    String result =
        """
        {"query_id": "q", "cells": [{"group": {"dose": %s}, "suppressed": false, "count": 50,
          "mean": %s, "confidence_interval": [%s, %s]}]}
        """
            .formatted(label, mean, lower, upper);

    String text =
        ResultText.formatResult(
            JsonMapper.shared().readTree(result),
            JsonMapper.shared().readTree("{\"measure\": {\"type\": \"mean\"}}"));

    assertThat(text.lines().toList().get(1)).isEqualToNormalizingWhitespace(expectedRow);
  }
}
