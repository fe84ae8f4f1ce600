import { describeError } from "./api.js";
import { createElement, getElement } from "./dom.js";

/**
 * Disables `control` during `action`, and shows a failure until the next action or navigation.
 * @param {{disabled: boolean}} control
 * @param {string} label
 * @param {() => Promise<void>} action
 */
export async function runAction(control, label, action) {
  const notice = getElement("action-error");
  notice.hidden = true;
  control.disabled = true;
  try {
    await action();
  } catch (error) {
    notice.textContent = `${label} failed. ${describeError(error)}`;
    notice.hidden = false;
    notice.scrollIntoView();
  } finally {
    control.disabled = false;
  }
}

/**
 * @param {string} label
 * @param {() => Promise<void>} action
 * @returns {HTMLElement}
 */
export function createButton(label, action) {
  const button = createElement("button", label, { type: "button" });
  button.addEventListener("click", () => runAction(button, label, action));
  return button;
}
